<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kopra</groupId><artifactId>kopra</artifactId><version>0.7.0</version></parent>
  <artifactId>kopra-bench</artifactId>
  <description>Workloads and load generator</description>

  <dependencies>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-mail</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-databind</artifactId><version>2.22.4</version></dependency>
    <dependency><groupId>site.ycsb</groupId><artifactId>core</artifactId><version>0.17.0</version><scope>provided</scope></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-server</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-junit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
