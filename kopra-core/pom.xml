<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kopra</groupId><artifactId>kopra</artifactId><version>0.7.0</version></parent>
  <artifactId>kopra-core</artifactId>
  <description>The replication protocol, without I/O</description>

  <dependencies>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.github.luben</groupId><artifactId>zstd-jni</artifactId></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-junit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <ignoreProjectDependencies>true</ignoreProjectDependencies>
          <importPaths><importPath>${project.basedir}/../kopra-api/src/main/proto</importPath></importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
