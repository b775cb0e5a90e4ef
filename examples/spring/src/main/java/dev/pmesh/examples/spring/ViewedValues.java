package dev.pmesh.examples.spring;

import org.springframework.data.jpa.repository.JpaRepository;

interface ViewedValues extends JpaRepository<ViewedValue, Long> {}
