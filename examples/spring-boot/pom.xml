<?xml version="1.0" encoding="UTF-8"?>
<!-- A Java 17 project that is independent of Velocity's build. Spring Boot chooses the version of every other library. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.springframework.boot</groupId>
    <artifactId>spring-boot-starter-parent</artifactId>
    <version>3.5.6</version>
    <relativePath/>
  </parent>
  <groupId>com.example</groupId>
  <artifactId>spring-boot-scorer</artifactId>
  <version>1.0</version>

  <properties>
    <!-- The maven/ directory of the distribution archive. -->
    <velocity.repository>/opt/velocity/maven</velocity.repository>
  </properties>

  <repositories>
    <repository>
      <id>velocity</id>
      <url>file://${velocity.repository}</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>com.nivaro.velocity</groupId>
      <artifactId>velocity-client</artifactId>
      <version>0.5.0</version>
    </dependency>
    <dependency>
      <groupId>org.springframework.boot</groupId>
      <artifactId>spring-boot-starter-webflux</artifactId>
    </dependency>
    <dependency>
      <groupId>org.springframework.boot</groupId>
      <artifactId>spring-boot-starter-actuator</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>scorer</finalName>
    <plugins>
      <plugin>
        <groupId>org.springframework.boot</groupId>
        <artifactId>spring-boot-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
