package kestrel.consensus;

import java.util.ArrayList;
import java.util.List;

/** The effects and news that the driver has not taken yet. */
final class Outbox {
  private final List<Effect> effects = new ArrayList<>();
  private final List<News> news = new ArrayList<>();

  void ask(Effect effect) {
    effects.add(effect);
  }

  void tell(News item) {
    news.add(item);
  }

  List<Effect> takeEffects() {
    return drain(effects);
  }

  List<News> takeNews() {
    return drain(news);
  }

  private static <T> List<T> drain(List<T> items) {
    List<T> taken = List.copyOf(items);
    items.clear();
    return taken;
  }
}
