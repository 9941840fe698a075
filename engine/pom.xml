<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.nivaro.velocity</groupId>
    <artifactId>velocity-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>velocity-engine</artifactId>
  <dependencies>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-raft</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-processor</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
