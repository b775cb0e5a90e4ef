package dev.pmesh.examples.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import org.jspecify.annotations.Nullable;

@Entity
class Visit {
  @Id @GeneratedValue @Nullable Long id;
  long member;
}
