package dev.pmesh.weaver.heap;

import org.junit.jupiter.api.Test;
import org.springframework.ai.chat.memory.ChatMemory;
import org.springframework.ai.chat.memory.InMemoryChatMemoryRepository;
import org.springframework.ai.chat.memory.MessageWindowChatMemory;
import org.springframework.ai.chat.messages.UserMessage;

@SuppressWarnings("removal") // Applications still use this memory.
class ChatMemoryTest extends PlacesFixture {
  /** As with an advisor, the two requests call no object in common. */
  record Views(ChatMemory writer, ChatMemory reader) {
    static Views ofOneRepository() {
      var memory =
          MessageWindowChatMemory.builder()
              .chatMemoryRepository(new InMemoryChatMemoryRepository());
      return new Views(memory.build(), memory.build());
    }
  }

  @Test
  void aConversationKeepsTheLabelOfWhatWasSaid() throws Exception {
    assertCarries(
        Views::ofOneRepository,
        (views, faith) -> views.writer().add("ann", new UserMessage(faith)),
        views -> views.reader().get("ann").toString());
  }
}
