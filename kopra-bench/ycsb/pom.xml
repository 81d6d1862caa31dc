<?xml version="1.0" encoding="UTF-8"?>
<!-- Contains no code: run.sh uses it to resolve YCSB, which the distribution does not include. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.kopra</groupId>
  <artifactId>ycsb-runtime</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <dependencies>
    <dependency><groupId>site.ycsb</groupId><artifactId>core</artifactId><version>0.17.0</version></dependency>
  </dependencies>
</project>
