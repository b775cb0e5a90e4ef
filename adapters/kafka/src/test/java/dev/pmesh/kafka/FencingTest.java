package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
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

  @Test
  void aFencingCanBeCheckedOnlyInTheWordsOfThisKafka() {
    String now = "transactionalId 'payer' and (producerId=7, epoch=2)";
    assertThat(Fencing.behind(new ProducerFencedException(now)))
        .contains(new Fencing("payer", 7, 2));
    var reworded = Fencing.behind(new ProducerFencedException("payer, producer 7, epoch 2"));
    ExpectedFailure.of("K47", () -> assertThat(reworded).isPresent());
  }

  private static boolean isMishap(KafkaException cause) {
    return Fencing.isBrokersMishap(new KafkaException("the client is in an error state", cause));
  }
}
