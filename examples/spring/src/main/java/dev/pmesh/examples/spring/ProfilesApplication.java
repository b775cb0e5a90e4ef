package dev.pmesh.examples.spring;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;

/** A profile service. None of its code knows of the mesh: the starter guards it. */
@SpringBootApplication(proxyBeanMethods = false)
@EnableCaching
public final class ProfilesApplication {
  private ProfilesApplication() {}

  public static void main(String[] args) {
    SpringApplication.run(ProfilesApplication.class, args);
  }
}
