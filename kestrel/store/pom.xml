<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>kestrel-store</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-files</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-crypto</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-trie</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-trie</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-crypto</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
