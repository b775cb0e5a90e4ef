<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.pmesh</groupId>
    <artifactId>pmesh-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>pmesh-cli</artifactId>
  <description>The pmesh command.</description>

  <properties>
    <!-- Its tests start whole clusters, and everything else has to finish before them. -->
    <forkCount>0.07C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-tidewell</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-query</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-http</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.pmesh</groupId>
      <artifactId>pmesh-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
