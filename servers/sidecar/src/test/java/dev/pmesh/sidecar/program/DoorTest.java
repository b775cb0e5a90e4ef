package dev.pmesh.sidecar.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.Ports;
import org.junit.jupiter.api.Test;

class DoorTest {
  @Test
  void itsPortIsFreeOnceItHasClosed() throws Exception {
    int port = Ports.free();
    for (int i = 0; i < 500; i++) {
      try (Door door = new Door(port, Owner.process(ProcessHandle.current()), line -> {})) {
        assertThat(door.port()).isEqualTo(port);
        // Time for its thread to wait for a connection.
        Thread.sleep(1);
      }
    }
  }
}
