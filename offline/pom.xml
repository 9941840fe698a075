<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.nivaro.velocity</groupId>
    <artifactId>velocity-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>velocity-offline</artifactId>
  <dependencies>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-ingest</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Writes Parquet. Its file layer, parquet-hadoop, would need Hadoop. -->
    <dependency>
      <groupId>org.apache.parquet</groupId>
      <artifactId>parquet-column</artifactId>
      <version>1.18.2</version>
    </dependency>
    <!-- Reads Parquet. -->
    <dependency>
      <groupId>dev.hardwood</groupId>
      <artifactId>hardwood-core</artifactId>
      <version>1.0.1.Final</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.7-17</version>
    </dependency>
  </dependencies>
</project>
