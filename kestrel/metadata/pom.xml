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

  <artifactId>kestrel-metadata</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-crypto</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
