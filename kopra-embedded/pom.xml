<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kopra</groupId><artifactId>kopra</artifactId><version>0.7.0</version></parent>
  <artifactId>kopra-embedded</artifactId>
  <description>A one-node cluster in the caller's JVM, for an application's tests</description>

  <dependencies>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-server</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
