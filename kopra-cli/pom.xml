<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kopra</groupId><artifactId>kopra</artifactId><version>0.7.0</version></parent>
  <artifactId>kopra-cli</artifactId>
  <description>Commands, local cluster and WAN proxy</description>

  <properties>
    <test.forkCount>0.1875C</test.forkCount>
    <mail-server.directory>${project.basedir}/../kopra-mail-server/target</mail-server.directory>
    <distribution.format>tar.gz</distribution.format>
    <distribution.name>kopra-${project.version}</distribution.name>
  </properties>

  <dependencies>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-bench</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-testkit</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-mail-store</artifactId><version>${project.version}</version></dependency>
    <!-- Only orders the build: distribution.xml copies this module's jars to lib/mail-server/. -->
    <dependency>
      <groupId>io.kopra</groupId><artifactId>kopra-mail-server</artifactId><version>${project.version}</version><type>pom</type><scope>provided</scope>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <!-- Only orders the build: distribution.xml copies this module's jar to maven/. -->
    <dependency>
      <groupId>io.kopra</groupId><artifactId>kopra-client-shaded</artifactId><version>${project.version}</version><type>pom</type><scope>provided</scope>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
    <dependency><groupId>com.google.code.gson</groupId><artifactId>gson</artifactId></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-embedded</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-junit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive><manifest><addDefaultImplementationEntries>true</addDefaultImplementationEntries></manifest></archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <configuration>
          <descriptors><descriptor>src/assembly/distribution.xml</descriptor></descriptors>
          <formats><format>${distribution.format}</format></formats>
          <finalName>${distribution.name}</finalName>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
          <tarLongFileMode>posix</tarLongFileMode>
        </configuration>
        <executions><execution><phase>package</phase><goals><goal>single</goal></goals></execution></executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>quick</id>
      <activation><property><name>quick</name></property></activation>
      <properties>
        <mail-server.directory>${project.basedir}/../kopra-mail-server/target/quick</mail-server.directory>
        <distribution.format>dir</distribution.format>
        <distribution.name>distribution</distribution.name>
      </properties>
    </profile>
  </profiles>
</project>
