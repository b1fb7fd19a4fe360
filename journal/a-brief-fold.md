# A brief fold
