package dev.pmesh.enforcer.internal.carry;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class JavaAgentTest {
  @Test
  void withoutTheWeaverTheErrorNamesIt() {
    assertThatThrownBy(JavaAgent::get)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("add dev.pmesh:pmesh-weaver");
  }
}
