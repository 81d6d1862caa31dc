<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kopra</groupId><artifactId>kopra</artifactId><version>0.7.0</version></parent>
  <artifactId>kopra-client-shaded</artifactId>
  <description>The Java client with its own copies of Netty, gRPC, Guava and SnakeYAML</description>

  <dependencies>
    <!-- Optional, so that an application gets only the copy in this jar. -->
    <dependency><groupId>io.kopra</groupId><artifactId>kopra-client</artifactId><version>${project.version}</version><optional>true</optional></dependency>
    <!-- The client's interface has protobuf types, so the application shares this library. -->
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <configuration>
          <skip>${maven.shade.skip}</skip>
          <createDependencyReducedPom>false</createDependencyReducedPom>
          <artifactSet>
            <includes>
              <include>io.kopra:*</include>
              <include>io.netty:*</include>
              <include>io.grpc:*</include>
              <include>io.perfmark:*</include>
              <include>com.google.guava:*</include>
              <include>com.google.code.gson:*</include>
              <include>org.yaml:*</include>
            </includes>
          </artifactSet>
          <filters>
            <filter>
              <artifact>*:*</artifact>
              <excludes>
                <exclude>**/module-info.class</exclude>
                <exclude>META-INF/MANIFEST.MF</exclude>
                <exclude>META-INF/INDEX.LIST</exclude>
                <exclude>META-INF/io.netty.versions.properties</exclude>
                <exclude>META-INF/maven/**</exclude>
                <exclude>META-INF/native-image/**</exclude>
                <exclude>META-INF/proguard/**</exclude>
                <exclude>META-INF/versions/**</exclude>
                <exclude>META-INF/services/reactor.*</exclude>
              </excludes>
            </filter>
          </filters>
          <relocations>
            <relocation><pattern>io.netty</pattern><shadedPattern>io.kopra.shaded.io.netty</shadedPattern></relocation>
            <relocation><pattern>io.grpc</pattern><shadedPattern>io.kopra.shaded.io.grpc</shadedPattern></relocation>
            <relocation><pattern>io.perfmark</pattern><shadedPattern>io.kopra.shaded.io.perfmark</shadedPattern></relocation>
            <relocation><pattern>com.google.common</pattern><shadedPattern>io.kopra.shaded.com.google.common</shadedPattern></relocation>
            <relocation><pattern>com.google.thirdparty</pattern><shadedPattern>io.kopra.shaded.com.google.thirdparty</shadedPattern></relocation>
            <relocation><pattern>com.google.gson</pattern><shadedPattern>io.kopra.shaded.com.google.gson</shadedPattern></relocation>
            <relocation><pattern>org.yaml</pattern><shadedPattern>io.kopra.shaded.org.yaml</shadedPattern></relocation>
            <!-- Netty derives the names of its native libraries from its package. -->
            <relocation><pattern>META-INF/native/libnetty</pattern><shadedPattern>META-INF/native/libio_kopra_shaded_netty</shadedPattern><rawString>true</rawString></relocation>
          </relocations>
          <transformers>
            <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
          </transformers>
        </configuration>
        <executions><execution><goals><goal>shade</goal></goals></execution></executions>
      </plugin>
    </plugins>
  </build>
</project>
