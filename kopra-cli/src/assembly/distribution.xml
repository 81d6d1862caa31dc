<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>distribution</id>
  <files>
    <file>
      <source>src/main/resources/io/kopra/cli/cluster/jvm.properties</source>
      <outputDirectory>bin</outputDirectory>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>src/main/scripts</directory>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>README.md</include>
        <include>LICENSE</include>
        <include>docs/**</include>
        <include>deploy/**</include>
      </includes>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet><outputDirectory>lib</outputDirectory></dependencySet>
    <!-- Netty would copy these to the temporary directory, which may be mounted noexec. -->
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <includes><include>io.netty:*:jar:linux-x86_64:*</include></includes>
      <unpack>true</unpack>
      <unpackOptions><includes><include>META-INF/native/*.so</include></includes></unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
