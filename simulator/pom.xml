<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.nivaro.velocity</groupId>
    <artifactId>velocity-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>velocity-simulator</artifactId>
  <dependencies>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-checker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-server</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
