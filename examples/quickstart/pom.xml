<?xml version="1.0" encoding="UTF-8"?>
<!-- A Java 17 project that is independent of Velocity's build: copy it anywhere (docs/start/getting-started.md). -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>quickstart</artifactId>
  <version>1.0</version>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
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
    <!-- The client logs through SLF4J; any provider works. -->
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.20</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.14.1</version>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.2</version>
        <configuration>
          <mainClass>Quickstart</mainClass>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
