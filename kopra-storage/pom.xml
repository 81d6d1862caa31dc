<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kopra</groupId><artifactId>kopra</artifactId><version>0.7.0</version></parent>
  <artifactId>kopra-storage</artifactId>
  <description>Write-ahead log and group store</description>

  <dependencies>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.8.1</version><classifier>linux64</classifier></dependency>
    <dependency><groupId>io.airlift</groupId><artifactId>aircompressor</artifactId><version>2.0.3</version></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-junit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
