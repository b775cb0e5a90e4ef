package dev.pmesh.examples.spring;

import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.stereotype.Component;

/** Keeps what was viewed. Each row gets the label of its event. */
@Component
class ViewListener {
  private final ViewedValues values;

  ViewListener(ViewedValues values) {
    this.values = values;
  }

  @KafkaListener(topics = "profile-views")
  void viewed(String content) {
    ViewedValue value = new ViewedValue();
    value.content = content;
    values.save(value);
  }
}
