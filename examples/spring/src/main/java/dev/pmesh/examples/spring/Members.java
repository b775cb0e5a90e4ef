package dev.pmesh.examples.spring;

import org.springframework.cache.annotation.Cacheable;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Query;

interface Members extends JpaRepository<Member, Long> {
  /** Loading the whole entity would read its faith too, and give the request that label. */
  @Query("select name from Member where id = ?1")
  String name(long id);

  @Cacheable(cacheNames = "faiths", key = "#p0")
  @Query("select faith from Member where id = ?1")
  String faith(long id);
}
