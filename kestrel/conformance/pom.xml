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

  <artifactId>kestrel-conformance</artifactId>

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
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-sandbox</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-signer</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-store</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-execution</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-chain</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tessera</groupId>
      <artifactId>kestrel-sandbox</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- For bin/fuzz, which finds Jazzer in target/classpath. -->
    <profile>
      <id>fuzz</id>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <scope>runtime</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
