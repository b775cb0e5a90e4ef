package dev.pmesh.examples.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import org.jspecify.annotations.Nullable;

@Entity
class Member {
  @Id @GeneratedValue @Nullable Long id;
  @Nullable String name;
  @Nullable String faith;
}
