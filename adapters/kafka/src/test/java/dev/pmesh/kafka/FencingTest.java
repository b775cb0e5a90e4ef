package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.internal.consume.Fencing;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.junit.jupiter.api.Test;

class FencingTest {
  @Test
  void aBrokersMishapIsToldFromARivalAndFromALackingRight() {
    assertThat(isMishap(new KafkaException("Unexpected error in TxnOffsetCommitResponse")))
        .isTrue();
    assertThat(isMishap(new SslAuthenticationException("SSL handshake failed"))).isTrue();
    assertThat(isMishap(new ProducerFencedException("a newer producer has the id"))).isFalse();
    assertThat(isMishap(new TransactionalIdAuthorizationException("not allowed"))).isFalse();
  }

  private static boolean isMishap(KafkaException cause) {
    return Fencing.isBrokersMishap(new KafkaException("the client is in an error state", cause));
  }
}
