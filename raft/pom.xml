<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.nivaro.velocity</groupId>
    <artifactId>velocity-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>velocity-raft</artifactId>
  <dependencies>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-checker</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
