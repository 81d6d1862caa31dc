<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kopra</groupId><artifactId>kopra</artifactId><version>0.1.0</version></parent>
  <artifactId>kopra-cli</artifactId>
  <description>Commands, local cluster and WAN proxy</description>

  <dependencies>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-bench</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-verify</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
  </dependencies>
</project>
